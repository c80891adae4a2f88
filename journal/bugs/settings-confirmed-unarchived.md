# A rebuilt hub lacked a confirmed block, snapshot or removal of an account

**Found by.** An independent test of the operator's tools.

**How it showed.** The commands succeeded while the object store was down. The hub was then lost.

**Cause.** The hub applied the settings and failed the call. The filer read them back, found nothing left to change, and reported success.

**Fix.** Each change ends by asking the hub to confirm its archive, also if an earlier command made it. Refusing the change itself would keep an administrator from blocking ransomware in an outage of the store, so it takes effect and the command says that it is not durable. Requests to end an edit session are short-lived, and need no confirmation.

**Cost.** One more round trip and one listing of the archive for each change.

**Test.** `settings_change_is_confirmed_unarchived`.
