# The test of Windows metadata raced with prefetch

**Found by.** A full test run on eight busy cores, once.

**How it showed.** `TestFeatures/metadata` expected the attributes `RHSA` in the other office, and got `ORHSA`.

**Cause.** That office had read only a stream of the file. It rightly reported the offline attribute until prefetch had fetched the contents.

**Fix.** The test reads the file first. Its checks are unchanged.
An independent, model-run review found it as strict as before.
