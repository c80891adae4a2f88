// Package model holds Promela models of the lease and pair protocols. Its test checks them exhaustively
// with spin, and checks that each variant without one of the rules fails.
package model
