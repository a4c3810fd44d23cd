# Suites side by side

## Problem

`./lattice test` took 27 minutes on 32 cores. Its script showed where it waited:

- The formatters, the checker's tests, the web build and the Java build ran one after another.
- Maven tested `simulation`, `node`, `load` and `cli` in turn, since each depends on the last.
- The clients were built again at the very end, and tested alone.
- The browser's 46 files ran two at a time, after the web app's linters and unit tests.

## Options

| For the four slow modules | Verdict |
|---|---|
| `mvn install`, and then one Maven for each | It writes to the user's own repository. Maven 3.8 cannot chain a second one. |
| JUnit's console launcher | It has no forks, and each pom's settings for tests would be written twice. |
| `mvn -pl node surefire:test` | Maven 3.8 finds a sibling module's classes only if the phase `compile` has run in the same call. |
| **`compile surefire:test`, with compiling switched off and a list of the module's own classes** | Chosen. After two such calls no class or jar had changed, and each took under 15 s with a few tests. |

There are now two stages. The first compiles everything once, and beside that lints, tests the web app's units and builds the earlier releases.
The second runs the suites, longest first. The browser gets four federations on 32 cores.

A suite runs as a job of its own, and not as the condition of an `if`: there Bash ignores `set -e`, and a suite would pass if its last command did.

**The first whole run** stopped at a compiler's warning, which Maven's `-q` had hidden. On 32 busy cores it had by then taken 29 s to lint, 90 s for the web app, and 220 s for two earlier releases, which a checkout builds only once.
The second stopped at one long line of Python, before any suite of Java had run. Now only a failed build ends the first stage.

## Not yet measured

The mechanics were tried on eight busy cores, with a few tests of each kind and one suite that had to fail. The whole has not been timed, nor has `./lattice check`.
Six cores for a suite, and their order, are guesses. The times that the script prints should set both.
