package audit

import (
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

// checkFee checks that the fee was paid out once, and to the right accounts.
// In version 2 the amounts follow each member's signatures on batches, so only an audit that
// has seen every batch can work them out.
func (e *examination) checkFee(c *check) {
	fee, payment := e.record.Spec().GetFee(), e.record.GetPayment()
	if hasRows(e.record) {
		e.checkCharge(c)
	}
	if !e.complete() {
		if !proto.Equal(payment, &api.Payment{Refund: fee}) {
			c.find(WrongFee, "the poll failed, and its fee of %d was not refunded in full", fee)
		}
		c.show("the fee of %d was refunded", fee)
		return
	}
	left := fee
	for _, payout := range payment.GetPayouts() {
		if e.record.MemberNumber(payout.GetAccount()) == 0 {
			c.find(WrongFee, "%d went to %x, who is not on the committee", payout.GetAmount(), payout.GetAccount())
		}
		if payout.GetAmount() > left {
			c.find(WrongFee, "more than the fee of %d was paid out", fee)
			return
		}
		left -= payout.GetAmount()
	}
	if left != 0 || payment.GetRefund() != 0 {
		c.find(WrongFee, "the poll is complete, and members got %d of its fee of %d", fee-left, fee)
	}
	c.show("the fee of %d went to %d members", fee, len(payment.GetPayouts()))
	if (e.signed == nil && isVersion2(e.record)) || len(c.findings) > 0 {
		return
	}
	recounted := proto.CloneOf(e.record)
	recounted.BatchesSigned = e.signed
	if !proto.Equal(payment, rules.Split(recounted)) {
		c.find(WrongFee, "the fee was not divided according to the work in the log")
	}
	c.show("the fee of %d went to %d members, each according to its work", fee, len(payment.GetPayouts()))
}
