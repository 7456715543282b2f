package fetch

func (f *Fetcher) SeemsToGain() bool { return f.outrun.believed(f.env.Now()) }
