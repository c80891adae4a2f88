# A lost response of S3 failed a backup

**Found by.** An independent, model-run test of the operator's tools.

**How it showed.** With dropped responses, `backup create` once failed with "object already exists".

**Cause.** By reading: the S3 client repeats a conditional write, which then meets its own object.

**Fix.** After that error the store compares the object's first encrypted block with what it sent. The random nonce tells its own write from another's, even with equal contents.

**Test.** `TestRetriedCreateAcceptsOnlyItsOwnObject`.
