# The C locale garbled arguments and file names

**Found by.** A tester, a model that did not write the code.

**How it showed.** Under `LC_ALL=C`, `--label Büro` was stored garbled, and a data folder named `données` gave a stack trace.

**Cause.** Java decodes both by the locale before `main` runs, and has no supported option for it. It also falls back on C if any one of the locale's variables names a locale that is not installed.

**Fix.** In those cases the launcher sets `C.UTF-8`. A working locale is left alone, since its terminal may really send Latin-1. An argument that still cannot be decoded is refused.

**Test.** `LauncherTest` runs the launcher under four such locales.
