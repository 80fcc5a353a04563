# Bug 228: another client truncated a repaired store

Found by an independent test of the operator's procedures (model-labelled).

**How it showed.** Acknowledged transfers lost when another client starts on a teal store that was repaired as documented.

NODE-STORE-1 now refuses a directory that has files and no `client`. The conformance case `program/unclaimed_directory` failed on all three clients before.

## heron

heron took any directory without `client` for a new one. It now refuses one that has other content, and says how to restore the file. `TestDirectoryWithContentAndNoClientFileIsNotClaimed` failed without that. In the script with `--client heron`, heron refuses and the held log keeps its 80,068 bytes. The unchanged script then fails its set-up, because it deletes `client`, so that teal refuses too.

## coot

coot claimed any directory without `client`, and took a foreign log for a torn write. It now refuses a directory that is not new, and changes nothing in it. `TestDirectoryWithoutClientFileIsNotChanged` failed before. The script's set-up now fails, because both clients refuse the directory. In a copy that restores `client` as the error says, the log is unchanged after coot's refusal and all 500 transfers settle; the control passes.

## teal

teal's repair instructions deleted `client`, and it took any directory without that file for new. The instructions keep the file, and such a directory is refused with the command that restores it. Test: `TestOnlyANewUnlockedDirectoryIsClaimed`, seen failing with the fix taken out. The script now fails its set-up, since every client refuses the directory. A copy that restores the file, as the error says, passes. Cost: a new data directory must be empty.
