# The order of the demo, and the shape of the manual

## Problem

A model tester who tried 0.2.1 as a new user saw the demo's story scroll away under 50 lines of benchmark output, which ended with `FAILED` although every answer was correct.
Over half of the README was a table of bugs. A design review found that few of the protocol's rules stated their purpose, and that the figures for failures were those of 0.1.0.

## The demo

| Option | Verdict |
| --- | --- |
| Drop the benchmark | Not built: it is the demo's only check of answers under load |
| Keep the order, and change the verdict's word | Not built: the story would still scroll away |
| **The benchmark first, with a summary; then the story** | Built. The summary lists every missed limit. A wrong answer prints the whole report, skips the story and exits with 1 |

The story now starts after the benchmark's 35 s, and no longer restarts the killed node. On 6 cores of a busy machine the whole demo took 75 s, and missed four limits.

## The manual

**Wrong guess: that the manual was long because of its sentences or its history.** After the first pass, the pages outside the measurements averaged 12 words per sentence or table cell, and 19 had over 33.
Nearly all of the rest states a limit, a rule or a remedy, which would be lost by a cut. So the manual is not shorter: by `wc -w` it grew from 72,000 words to 77,000, while the README shrank from 1,900 to 900. It is ordered so that a reader can stop earlier:

- The guarantees are grouped by subject, and how each is checked has its own page.
- The protocol's sections start with an invariant and an example, and each rule has a title. That added about 1,800 words.
- Paragraphs that listed cases became tables. Figures of earlier releases moved to the journal, or name their release.

"Confirm" and "fence" are in public names (`site confirm`, `UNCONFIRMED`, `FENCED`), so reserving them for the queue would have needed exceptions. Each got a wider definition that covers both a leader and a site.
Clocks are now trusted, purges acknowledged, remote reads validated, and an alias's claims invalidated.

## Checked

The examples of the command line, HTTP, Redis, the three clients, import, backup, security, and changes of nodes and sites ran on local clusters of one to four sites.
Options were compared with every command's help, settings with `Settings`, and metrics and alerts with a node and the rules file.
That found a missing state of `site status`, a wrong wire version, an unclear step of a takeover, and examples that failed after one another because they shared a key or a file name.
