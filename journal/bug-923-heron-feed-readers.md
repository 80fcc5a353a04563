# Bug 923: unread feed pages take too much of heron's memory (open)

**How it showed.** On a loaded machine, the conformance case `hostile/api_feed_readers` saw heron's resident memory grow from 47 to 310 MiB, against a limit of 256 MiB of growth. The case passed in the other runs.

**Cause.** Not examined. Feed items have more fields in version 3.

No fix was tried. The case's limit is unchanged.
