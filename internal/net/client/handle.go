package client

// A Handle lets the public client carry a [Client] to package audit, and show none of it to its users.
type Handle struct{ c *Client }

func NewHandle(c *Client) Handle { return Handle{c} }

// A Holder is a [*Client], or whatever embeds a [Handle].
type Holder interface{ held() *Client }

func (h Handle) held() *Client  { return h.c }
func (c *Client) held() *Client { return c }

// Of returns a holder's client.
func Of(h Holder) *Client { return h.held() }
