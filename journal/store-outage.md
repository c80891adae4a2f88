# An outage of the object store fails only the opens that need it, and soon

This continues [the write-open that waited for the store](bugs/store-outage-blocks-write-open.md). `store-outage` cuts the store in the middle of the morning peak.

## What broke

The first run had six offices and a silent outage of 100 s. Saves and cached opens continued, and nothing was lost.

| Finding | Cause | Change | After it |
|---|---|---|---|
| 50 edits failed with `EROFS` on their `.dwl`, after the drawing had opened | Another office had viewed the drawing, and could not commit the creation and removal of its own `.dwl`. That name's recall waited for 30 s, with the directory locked. | An owner file that no application takes for a lock is made without its lease, as it already was for an unreachable holder. A holder that has committed nothing for 30 s says so at once. | 0 of 50 |
| Uncached reads hung for 40 to 95 s | Each attempt waited 20 s for the store. The filer repeats a download, and the kernel a read. | Once a stream has failed that way, downloads wait 1 s. Uploads still wait in full, which keeps that state current and spares the link their repetition. | Median 7 s, at most 30 |

My first version let the holder refuse after 0.5 s while any commit was failing. In a five-minute run, one edit then failed at the store's return. I infer that the holder refused although its commits had
resumed, and that its `.dwl` appeared meanwhile. Two runs with the present rule had no failure.

Dropping an owner file's creation and removal from the log was not built. The creation may be in flight, so that needs a new kind of outcome.

## What remains

- **The drain starts late.** Backlogs that need 0.4 s of the link took 5 to 17 s. A request on a dead connection ends only after 20 s, and the archive retries every 5 s.
- In the first 30 s of an outage, another office's owner file still waits for the holder.
- Stalled uploads fill a hub node's 1 GiB for transfers.
