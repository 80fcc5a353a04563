package state

import (
	"cmp"
	"runtime"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/merkle"
	"puddlewick.example/puddlewick/clients/coot/internal/parallel"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// Owner is the part of an account that no transfer changes.
type Owner struct {
	PublicKey types.EdKey
	Member    uint64
}

// Ledger is the part of an account that transfers change.
type Ledger struct {
	Balance, Nonce uint64
	PreviousHash   types.HashPrefix
}

// Account refers to the two parts of an account.
type Account struct {
	*Owner
	*Ledger
}

const slabLength = 256

type ownerSlab [slabLength]Owner

// AccountList is an immutable list of accounts. Only the ledgers are in the Merkle tree's pages, so a block copies
// 24 of an account's 64 bytes. The tree's roots cover the owners too.
type AccountList struct {
	ledgers *merkle.List[Ledger]
	owners  []*ownerSlab
}

func newAccountList() AccountList { return AccountList{ledgers: new(accountSchema.NewList())} }

// Len returns the number of accounts.
func (l *AccountList) Len() uint64 { return l.ledgers.Len() }

// Get returns the account at index, or nil past the end. The caller must not modify it. Get is inlined, so that it need not allocate.
func (l *AccountList) Get(index uint64) *Account { return l.fillAccount(new(Account), index) }

func (l *AccountList) fillAccount(account *Account, index uint64) *Account {
	if index >= l.Len() {
		return nil
	}
	*account = Account{l.getOwner(index), l.ledgers.Get(index)}
	return account
}

func (l *AccountList) getOwner(index uint64) *Owner {
	return &l.owners[index/slabLength][index%slabLength]
}

// Prefetch loads at most merkle.PrefetchLength accounts into the processor's cache.
func (l *AccountList) Prefetch(indices []uint64) {
	var loaded uint64
	for _, index := range indices {
		if index < l.Len() {
			loaded += l.getOwner(index).Member
		}
	}
	runtime.KeepAlive(loaded)
	l.ledgers.Prefetch(indices)
}

// AccountEditor derives a new version of a list. Its embedded list reads the edited accounts.
type AccountEditor struct {
	AccountList
	editor *merkle.Editor[Ledger]
	// isCopied has the slabs that no committed list shares. While it is nil, the slice of slabs is shared too.
	isCopied []bool
}

func (l *AccountList) newEditor() *AccountEditor {
	editor := l.ledgers.Edit()
	return &AccountEditor{AccountList: AccountList{&editor.List, l.owners}, editor: editor}
}

// EditAccount returns the account at index, which must be below Len. Only its Ledger may be modified.
func (e *AccountEditor) EditAccount(index uint64) Account {
	return Account{e.getOwner(index), e.editor.EditElement(index)}
}

// SetOwner replaces the owner at index, which must be below Len.
func (e *AccountEditor) SetOwner(index uint64, owner Owner) {
	e.editor.EditElement(index) // Its page must be hashed again.
	e.writeOwner(index, owner)
}

// Append adds an account. The caller enforces the list's limit.
func (e *AccountEditor) Append(owner Owner, ledger Ledger) {
	e.writeOwner(e.Len(), owner)
	e.editor.Append(ledger)
}

// appendChunks adds chunkCount chunks of accounts after the whole chunks that the list has. All cores build them, each within its cache.
// fillChunk appends the accounts of one chunk to an empty list. It may use buffer, and returns it for the next call.
func (e *AccountEditor) appendChunks(chunkCount int, fillChunk func(chunk *AccountEditor, index int, buffer []byte) ([]byte, error)) error {
	const chunksPerTask = 8
	chunks, errs := make([]AccountList, chunkCount), make([]error, chunkCount)
	parallel.RunRanges(chunkCount, chunksPerTask, chunksPerTask, func(start, end int) {
		var buffer []byte
		for index := start; index < end; index++ {
			editor := new(newAccountList()).newEditor()
			buffer, errs[index] = fillChunk(editor, index, buffer[:0])
			chunks[index] = editor.commitAccounts()
		}
	})
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	e.owners, e.isCopied = slices.Clip(e.owners), nil
	for _, chunk := range chunks {
		e.editor.AppendSubtree(chunk.ledgers, chunkHeight)
		e.owners = append(e.owners, chunk.owners...)
	}
	return nil
}

func (e *AccountEditor) writeOwner(index uint64, owner Owner) {
	if e.isCopied == nil {
		e.owners, e.isCopied = slices.Clone(e.owners), make([]bool, len(e.owners))
	}
	if slab := index / slabLength; slab == uint64(len(e.owners)) {
		e.owners, e.isCopied = append(e.owners, new(ownerSlab)), append(e.isCopied, true)
	} else if !e.isCopied[slab] {
		e.owners[slab], e.isCopied[slab] = new(*e.owners[slab]), true
	}
	*e.getOwner(index) = owner
}

func (e *AccountEditor) commitAccounts() AccountList {
	e.isCopied = nil
	return AccountList{new(e.editor.Commit(e.hashAccounts)), e.owners}
}
