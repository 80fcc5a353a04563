# Bug 750: a symbolic link as `--output` left earlier results in its target

**Found by** an independent test of the bank's tools (model-labelled). After a second import, the link's target still had the first one's `settled` rows.

**Cause.** The atomic replacement, and the renaming of earlier results, acted on the link.

**Fix.** Both follow the link. A dangling link is refused. A path that names the file of standard output, such as `/dev/stdout`, is written as `-`: following that link would replace what a shell had appended.

**Test.** `TestOutputThroughASymbolicLinkReplacesItsTarget` and `TestOutputThroughALinkToStandardOutputAppends` failed before.

**Cost.** The target's directory must be writable.
