//! The flags that leave members out of `wait` and `verify`.

#[derive(clap::Args)]
pub struct Except {
    /// Members that do not count, by name or id
    #[arg(long = "except", value_name = "MEMBER", value_delimiter = ',')]
    pub members: Vec<String>,
    /// Regions whose members do not count
    #[arg(long = "except-region", value_name = "REGION", value_delimiter = ',')]
    pub regions: Vec<String>,
}
