# The console refused a domain name with an apostrophe

**Found by.** An independent test of public bug reports.

**How it showed.** `o'neill` could open the share, and got "Wrong password" from the console.

**Cause.** The pattern of local account names was applied to the domain's.

**Fix.** A domain name may have every character that Active Directory allows.

**Test.** `apostrophe_prevents_console_login`.
