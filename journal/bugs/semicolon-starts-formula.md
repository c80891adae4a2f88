# A file name started a formula in the CSV export

**Found by.** An independent test of public bug reports.

**How it showed.** Calc, splitting at semicolons too, computed a part of `plan;=1+1;final.dwg`.

**Cause.** Only the start of a cell was guarded.

**Fix.** An apostrophe precedes each start of a formula after a semicolon, bar, tab or line break. Quoting such cells was the first attempt, but a program that splits only at semicolons sees the quote in the middle of its cell, and ignores it.

**Test.** `file_name_starts_formula_in_csv`.
