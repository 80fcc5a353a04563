# Bug 603: the mapping file ignored its other columns

An independent test of the bank's programs (model-labelled) gave the lead, which was then reproduced on a devnet. Rows with `status` `closed`, or with `currency` `USD` on a EUR network, were used for payments.

**Cause.** Only the payment CSV checked extra columns.

**Fix.** A mapping may have descriptions, row numbers, the network's currency and the status `active`. Any other value refuses it.

**Test.** `TestCheckMappingColumnsAndTitles`.

**Cost.** A harmless column with an unknown name must be removed or named `note`, or the gateway does not start. Another currency shows only when a payment file is read, since `ReadMapping` does not know the network.

**Alternatives.** Skipping a closed row would leave its identifier unmapped, and the payment would then go to the account of the message's other identifier.
