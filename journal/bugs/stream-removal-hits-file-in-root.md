# Samba 4.22 removed the named streams of an unrelated file

**Found by.** An independent, model-run test of the SMB connector.

**How it showed.** A client overwrote `site/plan.dwg`, which had a named stream. `plan.dwg` in the share's root lost that stream. If it had none, the overwrite failed and left an empty file as the current version.
A deletion did the same or failed. Without a file in the root, the overwritten file kept its streams.

**Cause.** `strace` shows that Samba 4.22 resolves the file's name in its working directory when it removes the streams.

**Fix.** In an overwrite, the mount removes the streams when Samba lists them. Otherwise a removal from a file in the root goes to the file with the same name whose stream that thread has just read.
Both are inferred from the order of Samba's requests; see `frontend/fuse/smbd/streamremoval.go`.

**Test.** `stream_removal_hits_file_in_root`.
