package volunteer

import "context"

func (h Home) runNewest(ctx context.Context, options Options) error { return h.Run(ctx, options) }
