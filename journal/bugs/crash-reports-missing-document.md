# Samba reported a document as missing while its filer crashed

**Found by.** Each round of the [audit](../audit.md), about once in 20,000 saves. Other calls got `ACCESS_DENIED`, which promises that a call was not applied, and some of those were.

**Cause.** The exit of the filer closes the FUSE device, which fails all calls on the mount. It also closes the pipe of the first process in Samba's namespace, whose exit kills Samba.
Until that process was scheduled, Samba translated the errors and answered. Pausing that process shows it every time.

**Fix.** A `sleep` process in the namespace inherits the device. Samba's calls wait until the kernel kills all processes there, and the mount ends only with that one.
The first process cannot hold the device itself, because Linux closes its files before it kills the others.

The next run showed the same answers when a filer stepped down, because it closes its file system before it kills Samba. It now sends `SIGSTOP` to smbd first.
Killing Samba first would close its users' files and unlock them.

**Cost.** One idle process, and local programs get `ENOTCONN` one process exit later.

**Test.** `durability/crash_reports_missing_document`. The audit no longer accepts `ACCESS_DENIED` during a filer's fault.
