# What a refusal in an outage says

## Problem

Every refusal was a sharing violation over SMB. Applications show that as "in use by another user", so in an outage users looked for a colleague who did not have the file open.
`leasefs locks` added to it by listing `own.dwl` and `own.dwl2`, which had never existed: a drawing's lease brings those of its owner files.

## Options

| Errno | Over SMB | Why not |
|---|---|---|
| `EACCES` | `ACCESS_DENIED` | It sends the administrator to the permissions. |
| `EHOSTUNREACH` | `HOST_UNREACHABLE` | It already means that the file cannot even be read. |
| **`EROFS`** | `MEDIA_WRITE_PROTECTED` | Chosen. LibreOffice opens the file read-only after it, as after `EACCES`. |

It applies if this office is cut off, if the holder is, and if the holder cannot commit. An unreachable holder may have the file open, but nobody can know that it still does.

## Cost

A filer without a second party also returns `EROFS`, so the checkers can no longer tell the two by the error. The fault test counts `EROFS` as a refused save unless a fault of that office's filers overlaps it.
The audit accepts it only in an outage of that office, the holder or the object store. A [review](checker-review.md#write-protection-and-the-audits-traced-causes) narrowed both.

The hub leaves absent names out of `locks` only on request, because the resolution of a conflict needs every lease.
