package admin

// NewMethod defines an operation of another server that speaks this protocol.
func NewMethod[Request, Response any](name string) Method[Request, Response] {
	return Method[Request, Response]{name}
}
