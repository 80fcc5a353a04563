// Package edbatch verifies Ed25519 signatures under ZIP-215, singly and in batches.
//
// A batch checks 8*(sum z_i*R_i + sum_keys (sum z_i*h_i)*A - (sum z_i*s_i)*B) = 0 for random
// z_i, so a key costs one term however many signatures it has (journal/heron-ed25519.md).
package edbatch

import (
	cryptorand "crypto/rand"
	"crypto/sha512"
	"hash/maphash"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

const (
	// shortScalarBits is the size of z_i: a batch with a bad signature passes with probability 2^-128.
	shortScalarBits = 128
	// A signature needs about 450 bytes of working memory. VerifyAll, which serves one block at a
	// time, uses large shards, in which more keys merge. FindInvalid has many concurrent callers.
	maxBlockShardSize = 32768
	maxShardSize      = 4096
	// minShardSize keeps the CPU time that splitting adds small.
	minShardSize = 2048
)

// Item is one signature over a 32-byte message.
type Item struct {
	PublicKey [32]byte
	Message   [32]byte
	Signature [64]byte
}

// Verifier verifies batches and caches decompressed public keys. It is safe for concurrent use.
type Verifier struct {
	keys           keyCache
	blockShardSize int
	// shards recycles working memory; the garbage collector empties it.
	shards sync.Pool
}

// NewVerifier returns a verifier whose key cache occupies keyCacheBytes.
func NewVerifier(keyCacheBytes int) *Verifier {
	verifier := &Verifier{blockShardSize: maxBlockShardSize, shards: sync.Pool{New: func() any { return &shard{keyIndices: map[[32]byte]int32{}} }}}
	verifier.keys.seed = maphash.MakeSeed()
	verifier.keys.sets = make([][2]keyCacheEntry, max(1, keyCacheBytes/keyCacheEntryBytes/2))
	return verifier
}

// LimitWorkingMemory keeps each core's memory in VerifyAll near the size of a block of blockLimit
// transfers. Call it before the verifier is used.
func (v *Verifier) LimitWorkingMemory(blockLimit int) {
	v.blockShardSize = min(max(blockLimit/5, maxShardSize), maxBlockShardSize)
}

// Verify checks one signature.
func Verify(publicKey *[32]byte, message []byte, signature *[64]byte) bool {
	key, keyErr := new(edwards25519.Point).SetBytes(publicKey[:])
	r, rErr := new(edwards25519.Point).SetBytes(signature[:32])
	s, sErr := edwards25519.NewScalar().SetCanonicalBytes(signature[32:])
	if keyErr != nil || rErr != nil || sErr != nil {
		return false
	}
	var challenge edwards25519.Scalar
	setChallenge(&challenge, slices.Concat(signature[:32], publicKey[:], message))
	sum := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(&challenge, key.Negate(key), s)
	return hasSmallOrder(sum.Subtract(sum, r))
}

func setChallenge(challenge *edwards25519.Scalar, input []byte) {
	digest := sha512.Sum512(input)
	_, _ = challenge.SetUniformBytes(digest[:]) // The only error is a length other than 64.
}

func hasSmallOrder(point *edwards25519.Point) bool {
	return new(edwards25519.Point).MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1
}

// VerifyAll reports whether all count signatures are valid. getItem fills in the item at an
// index and is called concurrently.
func (v *Verifier) VerifyAll(count int, getItem func(index int, item *Item)) bool {
	var hasFailed atomic.Bool
	v.runShards(count, v.blockShardSize, func(s *shard, start, end int) {
		if hasFailed.Load() {
			return
		}
		if len(s.prepareSignatures(&v.keys, start, end, getItem)) > 0 || !hasSmallOrder(s.sumRange(s.signatures)) {
			hasFailed.Store(true)
		}
	})
	return !hasFailed.Load()
}

// FindInvalid returns the ascending indices of the invalid signatures. One invalid signature
// costs less than a second verification of its shard.
func (v *Verifier) FindInvalid(count int, getItem func(index int, item *Item)) []int {
	var mutex sync.Mutex
	var invalid []int
	v.runShards(count, maxShardSize, func(s *shard, start, end int) {
		found := s.prepareSignatures(&v.keys, start, end, getItem)
		found = s.findInvalid(found, s.signatures, s.sumRange(s.signatures))
		mutex.Lock()
		defer mutex.Unlock()
		invalid = append(invalid, found...)
	})
	slices.Sort(invalid)
	return invalid
}

// CountWorkers returns the number of cores on which count signatures are verified.
func CountWorkers(count int) int { return max(1, min(runtime.GOMAXPROCS(0), count/minShardSize)) }

// yieldPeriodically is called with each index of a loop. With one thread, it lets other goroutines run about twice
// a millisecond. The runtime does so every 10 ms, and a vote round has dozens of such waits in a row.
func yieldPeriodically(index int) {
	const period = 256
	if index%period == 0 && index > 0 && runtime.GOMAXPROCS(0) == 1 {
		runtime.Gosched()
	}
}

func (v *Verifier) runShards(count, maxSize int, process func(s *shard, start, end int)) {
	if count == 0 {
		return
	}
	workerCount := CountWorkers(count)
	shardCount := max(workerCount, (count+maxSize-1)/maxSize)
	var nextShard atomic.Int64
	work := func() {
		s := v.shards.Get().(*shard)
		defer v.shards.Put(s)
		for index := int(nextShard.Add(1)) - 1; index < shardCount; index = int(nextShard.Add(1)) - 1 {
			process(s, count*index/shardCount, count*(index+1)/shardCount)
		}
	}
	var workers sync.WaitGroup
	for range workerCount - 1 {
		workers.Go(work)
	}
	work()
	workers.Wait()
}

// preparedSignature holds |z|, R with the sign of z, and the scalars z*h and z*s.
type preparedSignature struct {
	r         affinePoint
	encodedR  [32]byte
	z         [2]uint64
	zh, zs    edwards25519.Scalar
	itemIndex int32
	keyIndex  int32
	isValid   bool
}

// setCoefficient maps 128 random bits to one of the 2^128 values ±1..±2^127, and returns that in z.
// The signed digits of such a magnitude never carry past 128 bits. The sign moves into encodedR.
func (p *preparedSignature) setCoefficient(low, high uint64, z *edwards25519.Scalar) *edwards25519.Scalar {
	low, carry := bits.Add64(low, 1, 0)
	p.z = [2]uint64{low, high>>1 + carry}
	(&term{scalar: [4]uint64{p.z[0], p.z[1]}}).toLibraryScalar(z)
	if high&1 == 1 {
		p.encodedR[31] ^= 0x80
		z.Negate(z)
	}
	return z
}

type preparedKey struct {
	point    affinePoint
	encoding [32]byte
	// scalar accumulates z*h while isInSum is set.
	scalar  edwards25519.Scalar
	isValid bool
	isInSum bool
}

// shard is the working memory for one multi-scalar multiplication.
type shard struct {
	signatures []preparedSignature
	keys       []preparedKey
	keyIndices map[[32]byte]int32
	terms      []term
	multiplier multiplier
}

// prepareSignatures decodes items [start, end) and returns the indices of the malformed ones, which it
// leaves out of s.signatures.
func (s *shard) prepareSignatures(cache *keyCache, start, end int, getItem func(int, *Item)) (malformed []int) {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // Read never fails.
	random := rand.NewChaCha8(seed)
	s.signatures, s.keys = slices.Grow(s.signatures[:0], end-start), s.keys[:0]
	clear(s.keyIndices)
	item := new(Item)
	for index := start; index < end; index++ {
		yieldPeriodically(index - start)
		getItem(index, item)
		signature := preparedSignature{itemIndex: int32(index), encodedR: [32]byte(item.Signature[:32])}
		if _, err := signature.zs.SetCanonicalBytes(item.Signature[32:]); err != nil {
			malformed = append(malformed, index)
			continue
		}
		var input [96]byte
		copy(input[:], item.Signature[:32])
		copy(input[32:], item.PublicKey[:])
		copy(input[64:], item.Message[:])
		setChallenge(&signature.zh, input[:])
		z := signature.setCoefficient(random.Uint64(), random.Uint64(), edwards25519.NewScalar())
		signature.zh.Multiply(&signature.zh, z)
		signature.zs.Multiply(&signature.zs, z)
		keyIndex, isKnown := s.keyIndices[item.PublicKey]
		if !isKnown {
			keyIndex = int32(len(s.keys))
			s.keyIndices[item.PublicKey] = keyIndex
			s.keys = append(s.keys, preparedKey{encoding: item.PublicKey})
		}
		signature.keyIndex = keyIndex
		s.signatures = append(s.signatures, signature)
	}
	s.decompressKeys(cache)
	decompressAll(len(s.signatures), func(i int) *[32]byte { return &s.signatures[i].encodedR }, func(i int, x, y *field.Element) {
		s.signatures[i].r.setCoordinates(x, y)
		s.signatures[i].isValid = s.keys[s.signatures[i].keyIndex].isValid
	})
	validCount := 0
	for i := range s.signatures {
		if !s.signatures[i].isValid {
			malformed = append(malformed, int(s.signatures[i].itemIndex))
			continue
		}
		if validCount != i {
			s.signatures[validCount] = s.signatures[i]
		}
		validCount++
	}
	s.signatures = s.signatures[:validCount]
	return malformed
}

func (s *shard) decompressKeys(cache *keyCache) {
	var missing []*preparedKey
	for i := range s.keys {
		key := &s.keys[i]
		key.isValid = cache.loadPoint(&key.encoding, &key.point)
		if !key.isValid {
			missing = append(missing, key)
		}
	}
	decompressAll(len(missing), func(i int) *[32]byte { return &missing[i].encoding }, func(i int, x, y *field.Element) {
		missing[i].point.setCoordinates(x, y)
		missing[i].isValid = true
		cache.storePoint(&missing[i].encoding, x)
	})
}

// sumRange evaluates the batch equation, without the cofactor, for a range of s.signatures.
func (s *shard) sumRange(signatures []preparedSignature) *edwards25519.Point {
	s.terms = slices.Grow(s.terms[:0], len(signatures)+min(len(signatures), len(s.keys))+1)
	var baseScalar edwards25519.Scalar
	for i := range signatures {
		signature := &signatures[i]
		s.terms = append(s.terms, term{point: &signature.r, scalar: [4]uint64{signature.z[0], signature.z[1]}})
		baseScalar.Subtract(&baseScalar, &signature.zs)
		if key := &s.keys[signature.keyIndex]; key.isInSum {
			key.scalar.Add(&key.scalar, &signature.zh)
		} else {
			key.scalar, key.isInSum = signature.zh, true
		}
	}
	for i := range signatures {
		if key := &s.keys[signatures[i].keyIndex]; key.isInSum {
			s.terms = append(s.terms, newTerm(&key.point, &key.scalar))
			key.isInSum = false
		}
	}
	s.terms = append(s.terms, newTerm(&basePoint, &baseScalar))
	return s.multiplier.sumTerms(s.terms, len(signatures))
}

// findInvalid appends the invalid items of a range whose equation evaluates to sum. The right
// half's sum is a subtraction, so each level multiplies only half of the range.
func (s *shard) findInvalid(invalid []int, signatures []preparedSignature, sum *edwards25519.Point) []int {
	if hasSmallOrder(sum) {
		return invalid
	}
	if len(signatures) == 1 {
		return append(invalid, int(signatures[0].itemIndex))
	}
	left, right := signatures[:len(signatures)/2], signatures[len(signatures)/2:]
	leftSum := s.sumRange(left)
	invalid = s.findInvalid(invalid, left, leftSum)
	return s.findInvalid(invalid, right, new(edwards25519.Point).Subtract(sum, leftSum))
}
