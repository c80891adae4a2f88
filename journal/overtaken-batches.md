# Why no save overtakes a batch that awaits its upload

Overtaking was built in 15fc17db, documented in 5de140b3, and [undone](#what-broke) by the commit "Send batches to the hub strictly in order again".

## Problem

Without a standby, a record reaches the hub after its bytes, and batches did so in order. A save normally uploads before it applies its record. Two kinds do not:
a save that was in flight when the standby died, and the recovery copy of a failed save. One of 300 MiB [stopped all saves](bugs/record-without-bytes-blocks-all-saves.md) for 52 s at 50 Mbit/s.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Send the record without its bytes, like the backlog | It overwrites the acknowledged save under the same key, whose second place may be the hub. |
| Withhold the whole batch, and every batch that shares a key with it | Records without drafts would lose their order, on which renames and directories depend. |
| Let all blocked batches wait for all uploads | Each small save in flight at the standby's death would still wait for the large file. |
| Let a takeover continue from the set without the withheld records | The set's history would include the batch, so the returning primary would discard its bytes instead of salvaging them. |
| **Withhold the record and the deletions of its batch** | |

## The rule that was tried

- A record is withheld while its bytes are in one place. A batch with a withheld key is **blocked**, and its deletions are withheld too. That can block an earlier batch, whose record it deletes.
- Every other record reaches the hub in order. `WaitDurable` waits for those up to its position, and for the withheld records only of the batch at that position.
  A checkpoint and a hold therefore name the batch with their bytes.
- A set that lacks a part of a batch is neither drained nor a delta.

## Takeovers, as designed

| The primary dies | Result |
|---|---|
| Before anything has overtaken the batch | The hub has nothing of it. The set is as it was, and so is the takeover. |
| After that, and before the upload ends | A new lease session salvages the hub's records and the partner's. They include each overtaking save, and each save that the blocked batch replaces. The blocked batch was never acknowledged. |
| After the upload | The set is drained or a delta, as usual. |

The first design sent the other records of a blocked batch at once. That would have cost the lease session after each failed upload, which `TestRecordWhoseBytesAreLostInFlightReplacesNoSave` forbids.
They now travel only with a batch or a wait that overtakes them.

## What broke

An independent test showed [three failures](bugs/overtaking-undoes-acknowledged-changes.md), in one run each. In all, the standby is down, an SMB client disconnects in mid-save, and the primary dies during the upload of the recovery copy.

| Wrong guess | What happened |
|---|---|
| A salvage keeps each overtaking change | It keeps bytes. Acknowledged renames and deletions were undone for good, and saves became conflict copies. The primary's return with its disk repaired nothing. |
| A record and the deletion of what it replaces are in one batch | The recovery copy and the deletion of its checkpoint are two. The deletion overtook the copy, so the loss of the primary's disk lost 1 MiB that the hub had stored. |
| Only another user's save costs the lease session | That deletion alone did. A save that was on both disks became a copy, and the office's leased files were refused for a term. |

The wait loses nothing, so it is the lesser bug, and stays open. Another attempt needs a set that a takeover can continue from while a record is missing, and one batch for each replacement of a record.
