# 1475: a long XML namespace cost a gateway 12 s of CPU time

Found while fixing [1128](bug-1128-message-costs-a-second.md), by timing other hostile messages of 64 KiB in the reader (model-labelled). One had a namespace of 28 KB and 8,000 envelope elements.

**Cause.** A pattern searched the namespace for each element. Similarly, each repeated XML declaration added a conversion of the remaining input.

**Fix.** A namespace has at most 256 bytes and is searched once. At most four declarations may name an encoding.

**Test.** Two mutations of `TestEveryEntryPointRefusesEveryMutation` fail on fc491c25. [The shared entry](one-message-reader.md#cost) has the times.
