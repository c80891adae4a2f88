# A failover between the renames of `sed -i.bak` leaves the document missing

**Found by.** An independent, model-run test of the mount.

**How it showed.** The primary stopped after sed had renamed `plan.txt` to `plan.txt.bak`. Every office kept that file and `sedAb3dEf`, and no `plan.txt`. sed reported an error, and no contents were lost. A crash leaves the same names on a local disk.

**Cause.** A failover undoes a rename only if a temporary file was about to replace the document. `sedAb3dEf` neither matches a pattern of temporary names nor continues the document's name.

**Fix.** Open. Until the second rename, these are the calls of a program that reads `plan.txt`, writes `sediments`, and retires the input as `plan.txt.bak`. That rename is acknowledged and must stay.
No rule gets both right, as in [the opposite case](failover-undoes-removal-beside-editor.md).

**Test.** `failover_leaves_sed_document_missing` is expected to fail.
