# Results that do not depend on the locale

## Problem

In the C locale, `set contraseña=new` exited 0 and left the old password. The JVM decodes arguments, variables and file names
in the locale's charset, and replaces the bytes that it cannot decode. 0.1.0 checked keys and values for that, but not
field names. In Latin-1 nothing is replaced, so no check could have seen it.

## Options

| Option | Verdict |
| --- | --- |
| `LC_ALL=C.UTF-8` in `bin/lineal` | Built, but it does not cover `java -cp ... Lineal` |
| Refuse non-ASCII arguments in other locales | Safe for arguments. A `data_directory` from the UTF-8 configuration would still name another directory |
| Decode `/proc/self/cmdline` as UTF-8 | Right for keys and fields, and wrong for file names, which the JVM encodes again in the locale's charset |
| `execv` the same command line with `LC_ALL=C.UTF-8` | Built. It covers arguments, variables, file names and child processes, and keeps the process ID. It costs a second JVM start, only without `bin/lineal` |

The language is separate from the charset: `%d` and `%f` follow it. Error Prone's `DefaultLocale`, `DefaultCharset` and
`StringCaseLocaleUsage` are now errors, and its own patch mode rewrote the calls, in 123 files. The forbidden-apis plugin would have
added a pass to the build, and would also refuse formats that have only `%s`. The default locale is set to the root for libraries.
