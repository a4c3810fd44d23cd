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

## Where the time goes

One whole run on 32 cores took 21.5 minutes, against a goal of 15. Five suites at once had made tests fail, so three run.

| Stage | Suites, in seconds |
|---|---|
| The first, 310 s | Compiling 310, earlier releases 230, the web app 106, lint 32 |
| The second, 978 s | Browser 673, `simulation` 673, `node` 636, `cli` 257, `load` 244, system 191, libraries 94, clients 39 |

The second stage is within 5% of its suites' sum over three, so no other order helps. Nor does splitting `RestoredAccessTest`: it takes 477 s, but `node`'s classes take 2,345 s over four forks, which is 586.
The goal needs about a third less work in the three long suites, or a fourth suite at once.

Compiling is one chain of modules, with ErrorProne in each. Compiling inside Maven's own JVM, so that the JIT warms once, took 14.2 minutes and 786 CPU-seconds beside a forked build that took 15.7, both on the same eight starved cores. That shows no gain, and was not kept.
Not tried: building without ErrorProne, which plain javac does in 30 s, and linting beside the second stage. It could save about three minutes.

`./lattice check` has only been run on those starved cores, so its time on a free machine is not known. It cannot be under the five minutes that compiling takes.
