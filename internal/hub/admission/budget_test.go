package admission

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBusyOfficesLeaveMemoryForAnother(t *testing.T) {
	budget := NewBudget(1000)
	var reservations []*Reservation
	for index := range 4 {
		reservations = append(reservations, budget.NewReservation(fmt.Sprint("busy", index)))
	}
	for range 1000 {
		for _, r := range reservations {
			_ = r.Grow(1) // refused at the office's share
		}
	}
	for _, r := range reservations {
		require.Equal(t, 200, r.byteCount)
		require.ErrorIs(t, r.Grow(1), ErrOverBudget)
	}
	late := budget.NewReservation("late")
	require.NoError(t, late.Grow(100))
	late.Retain()
	for _, r := range append(reservations, late) {
		r.Release()
	}
	require.Equal(t, 900, budget.freeBytes)
	late.Release()
	require.Equal(t, 1000, budget.freeBytes)
	require.Empty(t, budget.officeBytes)
}
