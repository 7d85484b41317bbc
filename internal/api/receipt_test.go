package api

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net/http/httptest"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/memstore"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

var testKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

type nowhere struct{}

func (nowhere) Set(_, _ []byte)     {}
func (nowhere) Delete([]byte)       {}
func (nowhere) DeletePrefix([]byte) {}

// ledgerWithJob returns a ledger in epoch 1000, with the account "operator" and job 7.
func ledgerWithJob(t testing.TB) *ledger.Ledger {
	l, terms := ledger.New(ledger.DefaultRules()), kernels.Job{Shards: 100}.Contract()
	operator := &schema.Account{Name: "operator", Role: schema.Role_ROLE_OPERATOR, TokenHash: make([]byte, 32)}
	for i, command := range []*schema.Command{
		{Time: 1000, Op: &schema.Command_Found{Found: &schema.Found{Secret: make([]byte, ledger.SecretBytes), Operator: operator}}},
		{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{Hash: terms.Kernel[:]}}},
		{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: &schema.Order{Id: 7, Contract: terms.Encode(), SubmittedKernel: terms.Kernel[:]}}}},
	} {
		if err := l.Apply(uint64(i+1), command, nowhere{}).Err; err != nil {
			t.Fatal(err)
		}
	}
	return l
}

// withProgress returns the ledger as it would load if job 7 had come so far.
func withProgress(t *testing.T, l *ledger.Ledger, accepted, screened uint64) *ledger.Ledger {
	store, job := memstore.Store{}, l.Job(7).Snapshot()
	l.Checkpoint(store)
	job.Accepted, job.Screened = accepted, screened
	store[string(binary.BigEndian.AppendUint64([]byte("j"), job.Serial))], _ = job.MarshalVT()
	l, err := ledger.Load(ledger.DefaultRules(), store)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func TestOnlyAReceiptForWhatThePoolLacksShowsARollback(t *testing.T) {
	l := withProgress(t, ledgerWithJob(t), 10, 20)
	for r, lost := range map[receipt]bool{
		receiptFor(l, l.Job(7)):             false,
		{Epoch: 1000, Job: 7, Accepted: 9}:  false,
		{Epoch: 999, Job: 8}:                false,
		{Epoch: 1001, Job: 7}:               true,
		{Epoch: 1000, Job: 8}:               true,
		{Epoch: 1000, Job: 7, Accepted: 11}: true,
		{Epoch: 1000, Job: 7, Screened: 21}: true,
		{Epoch: 1000, Job: 7, Sealed: true}: true,
	} {
		if why := r.lostBy(l); (why != "") != lost {
			t.Errorf("%+v: got %q", r, why)
		}
	}
	sealed := receipt{Epoch: 1000, Job: 7, Accepted: 100, Sealed: true}
	l.Apply(4, &schema.Command{Op: &schema.Command_Cancel{Cancel: 7}}, nowhere{})
	l.Apply(5, &schema.Command{Op: &schema.Command_Delete{Delete: 7}}, nowhere{})
	if why := sealed.lostBy(l); why != "" {
		t.Errorf("a deleted job is no rollback, but got %q", why)
	}
}

func TestAPoolThatIsFoundedAgainAnswersForEarlierReceipts(t *testing.T) {
	l, secret, earlier := ledger.New(ledger.DefaultRules()), make([]byte, ledger.SecretBytes), receipt{Epoch: 999, Job: 8}
	operator := &schema.Account{Name: "operator", Role: schema.Role_ROLE_OPERATOR, TokenHash: make([]byte, 32)}
	l.Apply(1, &schema.Command{Time: 1000, Op: &schema.Command_Found{Found: &schema.Found{Secret: secret, Operator: operator, Rules: schema.Version}}}, nowhere{})
	if earlier.lostBy(l) == "" {
		t.Error("the receipt was ignored")
	}
	l.Apply(2, &schema.Command{Op: &schema.Command_NewEpoch{NewEpoch: secret}}, nowhere{})
	if why := earlier.lostBy(l); why != "" {
		t.Errorf("after a new epoch: %s", why)
	}
}

func TestAReceiptThatWasAlteredOrIsAnotherPoolsIsIgnored(t *testing.T) {
	want := receipt{Epoch: 1, Job: 2, Accepted: 3, Screened: 4, Sealed: true}
	text := signPromise(testKey, want)
	if got, ok := parsePromise[receipt](testKey.Public().(ed25519.PublicKey), text); !ok || got != want {
		t.Fatalf("got %+v", got)
	}
	if _, otherKey, _ := ed25519.GenerateKey(nil); accepts(otherKey, text) {
		t.Error("another pool accepted it")
	}
	raw, _ := base64.RawURLEncoding.DecodeString(text)
	for bit := range 8 * len(raw) {
		raw[bit/8] ^= 1 << (bit % 8)
		if accepts(testKey, base64.RawURLEncoding.EncodeToString(raw)) {
			t.Errorf("bit %d is not signed", bit)
		}
		raw[bit/8] ^= 1 << (bit % 8)
	}
}

// The key's end is a date, and here a clock that was ahead has made the epoch.
func TestARetiredKeysReceiptsCountUntilTheNextEpoch(t *testing.T) {
	_, newKey, _ := ed25519.GenerateKey(nil)
	keys := Options{SigningKey: newKey, Keys: pki.History{{Key: fmt.Sprintf("%x", testKey.Public()), Until: time.Unix(500, 0)}}}.signingKeys()
	l := ledgerWithJob(t)
	old, change := receipt{Epoch: 1000}, changeReceipt{Epoch: 3000}
	if got := promisesIn([]string{signPromise(testKey, old) + ", " + signPromise(newKey, change), "junk"}, keys, l.Pool().RetiredKeys); !slices.Equal(got, []shownPromise{{old, true}, {change, false}}) {
		t.Errorf("got %+v", got)
	}
	l.Apply(4, &schema.Command{Fork: &schema.Fork{RetiredKeys: keys.Retired()}, Op: &schema.Command_NewEpoch{NewEpoch: make([]byte, ledger.SecretBytes)}}, nowhere{})
	for _, forged := range []uint64{1000, l.Pool().Epoch, l.Pool().Epoch + 1} {
		if got := promisesIn([]string{signPromise(testKey, receipt{Epoch: forged}), signPromise(newKey, change)}, keys, l.Pool().RetiredKeys); !slices.Equal(got, []shownPromise{{change, false}}) {
			t.Errorf("with a forgery for epoch %d: got %+v", forged, got)
		}
	}
}

func accepts(key ed25519.PrivateKey, text string) bool {
	_, ok := parsePromise[receipt](key.Public().(ed25519.PublicKey), text)
	return ok
}

func FuzzCredentials(f *testing.F) {
	l, issued := ledgerWithJob(f), receipt{Epoch: 1, Job: 2}
	cookie := session(l, l.Account("operator"), 2000)
	f.Add(signPromise(testKey, issued))
	f.Add(cookie)
	f.Fuzz(func(t *testing.T, text string) {
		if got, ok := parsePromise[receipt](testKey.Public().(ed25519.PublicKey), text); ok && got != issued {
			t.Errorf("accepted %+v", got)
		}
		for _, got := range promisesIn([]string{text}, Options{SigningKey: testKey}.signingKeys(), 0) {
			if got.promise != issued {
				t.Errorf("accepted %+v", got)
			}
		}
		if (sessionAccount(l, text, time.Unix(1999, 0)) != nil) != (text == cookie) || sessionAccount(l, text, time.Unix(2000, 0)) != nil {
			t.Errorf("the cookie %q was misjudged", text)
		}
	})
}

func TestAFloodOfWrongTokensIsRefusedWithoutLockingOutAGoodOne(t *testing.T) {
	l, good := newLimits(), contract.Hash{1}
	l.know(good)
	request := httptest.NewRequest("GET", "/", nil)
	for tries := 0; l.allow(contract.Hash{2, byte(tries)}, request); tries++ {
		if tries > 100*addressRate {
			t.Fatal("the flood was never refused")
		}
	}
	if !l.allow(good, request) {
		t.Error("the good token was refused")
	}
}

func BenchmarkReceipt(b *testing.B) {
	l := ledgerWithJob(b)
	text := signPromise(testKey, receiptFor(l, l.Job(7)))
	b.Run("sign", func(b *testing.B) {
		for b.Loop() {
			signPromise(testKey, receiptFor(l, l.Job(7)))
		}
	})
	b.Run("check", func(b *testing.B) {
		for b.Loop() {
			if r, ok := parsePromise[receipt](testKey.Public().(ed25519.PublicKey), text); !ok || r.lostBy(l) != "" {
				b.Fatal("the receipt was refused")
			}
		}
	})
}

func TestAnEpochOfAnEarlierReleaseStillVoidsTheKeysThatWereRetiredBeforeIt(t *testing.T) {
	const founded, first, raised, second = 1_600_000_000, 1_610_000_000, 1_620_000_000, 1_630_000_000
	keys := pki.History{{Until: time.Unix(first, 0)}, {Until: time.Unix(second, 0)}, {}}
	for name, test := range map[string]struct {
		pool *schema.Pool
		void uint32
	}{
		"raised between the two": {&schema.Pool{FirstEpoch: founded, Epoch: raised}, 1},
		"a random first epoch":   {&schema.Pool{FirstEpoch: raised, Epoch: raised}, 0},
		"raised by a fast clock": {&schema.Pool{FirstEpoch: founded, Epoch: 4_000_000_000}, 0},
		"a later generation":     {&schema.Pool{FirstEpoch: founded, Epoch: 1<<32 + raised, RetiredKeys: 2}, 2},
	} {
		if void := keysRetiredBefore(test.pool, keys); void != test.void {
			t.Errorf("%s: %d keys are void", name, void)
		}
	}
}

func FuzzOnlyAKeyThatCountsCanSignRevocations(f *testing.F) {
	list := revocationList{Epoch: 7, Revocations: ledger.Revocations{Gateways: []string{"g1"}}}
	f.Add(list.sign(testKey).Signed)
	f.Add(list.sign(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{9}, ed25519.SeedSize))).Signed[1:])
	keys := Options{SigningKey: testKey}.signingKeys()
	if _, signer := openRevocations(list.sign(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{9}, ed25519.SeedSize))).Signed, keys); maySignRevocations(signer) {
		f.Error("a stranger's key counts")
	}
	f.Fuzz(func(t *testing.T, text string) {
		got, signer := openRevocations(text, keys)
		if ok := maySignRevocations(signer); ok && !reflect.DeepEqual(got, list) || !ok && text == list.sign(testKey).Signed {
			t.Errorf("it reads %+v, %v", got, ok)
		}
		if _, signer := openRevocations(text, pki.History{{Key: keys[0].Key, Until: time.Now()}}); maySignRevocations(signer) {
			t.Error("a retired key counts")
		}
	})
}
